# Twenty racks on separate machines

## The questions

One machine holds 420 hosts only if they rest. It cannot say:

1. whether twenty racks at full rate disturb each other, through etcd or through the notaries that they now lend each other;
2. whether twenty failovers at once, each in a burst, are as quick as one;
3. whether 420 hosts with logs to replay come back together after a power cut, and what that costs etcd.

The smallest cluster that answers them is the whole fleet, of 525 machines. It can be had for under half an hour, so three racks of five matchers rehearse every step first.
They also answer what needs no scale: what `--survive rack` costs, and how soon a destroyed rack's workloads are served again.
