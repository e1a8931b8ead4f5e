# Bug 13310: `cp` from one workload to another wrote a local file

**Fixed.** A model tester found it in 0.6.0.

`ccr cp old:journal new:journal` exited with 0, and left a local file called `new:journal`. Nothing checked that only one side names a workload. Such a call is now refused.

`CommandLine.AMissingNameOrProgramIsAWrongCall` shows it.
