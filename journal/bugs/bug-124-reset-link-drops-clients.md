# Bug 124: 2.5 s of TCP resets dropped a live gateway's clients

- **Found by:** a model tester of the gateway.
- **Cause:** a closed link was taken for the gateway's death, and cut the wait from 5 s to 1.5 s.
- **Fix:** that shorter wait is gone.
- **Test:** the scenario `TwoGateways.ALinkThatIsResetIsNoDeath`.
- **Cost:** the guest hears of a killed or stopped gateway's connections after 5 s, not 1.5 s. Its traders can log on elsewhere only then: 5.1 s against 1.6 s in
  `test_gateway_fails[kill]`.
