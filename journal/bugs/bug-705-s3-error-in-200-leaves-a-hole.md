# Bug 705: an error with the status 200 left a hole

- **Found by:** a tester's script, `field-s3-error-in-200-leaves-a-hole`.
- **How it showed:** One PUT got 200 with an `Error` document. The lag stayed at 0.3 s, and restores failed.
- **Cause:** Any 2xx counted as success, and nothing checked the log later.
- **Fixed:** Such an answer is a failure, and the request is repeated. The audit finds a write that was dropped in any other way.
- **Test:** `test_s3_takes_no_proxy_and_no_error_for_an_answer`, `Health.DamageMakesTheLagUnknownUntilANewBaseIsStored`.
