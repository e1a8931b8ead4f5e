# What a dense guest costs

A primary that was short of cores sent records whole, and each witness read its whole log again to merge it. Twenty guests of records got 100 MB/s each, with 97 on the link.
Records now go as packed fields at any effort, a sweep's old pages stay in the guest, and a merge reads only the pages that it keeps.
