# Bug 727: a large report made a host look silent

A tester's script showed it. With 33 workloads of long arguments, a host's report passed the 4 MiB of a frame. The host hung up, and `status` called all its workloads `down`.

JSON of any kind may now span frames, up to 256 MiB. A command of 0.5.0 cannot read that, and fails as it did. A notary sends each workload in a frame of its own, so it never had the fault.

Test: `LinkTest.JsonMayOutgrowAFrame`.
