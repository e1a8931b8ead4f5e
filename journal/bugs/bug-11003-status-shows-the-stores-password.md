# Bug 11003: `status` showed a password in the store's endpoint

**Fixed.** A model tester found it in 0.6.0.

With `AWS_ENDPOINT_URL=http://KEY:SECRET@host` and the store down, the read-only secret was shown that URL in the archiver's problem.

Every error of the S3 client quotes the bucket's URL. An endpoint with a user in it is now refused, without being quoted. Its keys were never used, since they have variables of their own.
Three other errors repeated such a URL into a service's log: for `s3://KEY:SECRET@bucket`, for an archive with another scheme, and for `--etcd`. They no longer do.

`Url.NoErrorRepeatsAPassword` shows it.
