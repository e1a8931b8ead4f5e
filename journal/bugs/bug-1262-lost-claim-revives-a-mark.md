# Bug 1262: the loss of a claim revived the mark before it

- **Found by:** reading.
- **How it showed:** In a unit test, one removed object made a workload that had been taken back, or over, free to be taken over without force.
- **Cause:** A claim is the log's last object until an archiver runs, and the loss of that one cannot show.
- **Fixed:** Each claim is stored twice before it counts. The copy stands in for it, and the log ends no earlier.
- **Test:** `Marks.AreNotRevivedByTheLossOfAClaim`.
- **Cost:** 1,800 more listings an hour for each workload.
