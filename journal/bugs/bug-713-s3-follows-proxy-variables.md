# Bug 713: requests to S3 followed proxy variables

- **Found by:** a tester's script, `field-s3-follows-proxy-variables`.
- **How it showed:** With `http_proxy` set, a proxy got 5 MB of the archive.
- **Cause:** libcurl reads those variables unless it is told not to.
- **Fixed:** It is told not to.
- **Test:** `test_s3_takes_no_proxy_and_no_error_for_an_answer`.
