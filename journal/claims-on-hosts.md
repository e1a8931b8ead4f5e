# Claims on the hosts

## The problem

Another site's claim reached the old one as a flag in the primary and the standby. Two failovers, or a power cut, ended it, and both sites served (bugs 10402 and 10403).

## The design

Each host keeps a ledger on its disk, for every copy that it has or may get. A claim reaches the next primary in three ways: a restore asks its witness's host, a swap tells each new member first, and a host with a copy tells the other members each second. The primary's host records the halt.

## When a claim ends

The options were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Once the host has seen the halt in a record, and then a record without it | That halt may be an earlier hand-over's, whose take-back had won just before the claim |
| A count in the record | 0.6.0 drops fields that it does not know |
| Notaries refuse records without the halt | Recording the halt needs them too |
| **The archive's own count of claims, which a take-back tells the hosts** | A host that missed it halts the workload again, if it leads before another host or an archiver has told it |

That last failure is the safe one, and a second take-back ends it.

A model tester then broke this in four ways (bugs 13801 to 13803, and 13805). Now every take-over tells the old hosts, and a take-back reads every archive and every ledger in reach. It ends each claim under that claim's own URL, and no ending is forgotten.

Letting a take-back use any listed archive for a halt whose URL is not listed was rejected: after `--forget` of the archive with the claim, both sites would serve.

Counts of different archives cannot be compared, yet a claim under an unknown URL must be. It is held against the highest, so a lower one passes. And a failed take-over from an archive that was begun anew at an old URL can look like a store that has gone back. The take-back then refuses, and the workload needs a take-over by force. An identity for each archive would end both.

## Two winners

A mark helps only once a store has been caught. Bidding before the claim would let a dead bidder block all others. So only a winner writes an object of its own, and then lists them. That needs a store whose listings show finished writes, and no conditional write.
