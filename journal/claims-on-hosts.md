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

## Two winners

A mark helps only once a store has been caught. Bidding before the claim would let a dead bidder block all others. So only a winner writes an object of its own, and then lists them. That needs a store whose listings show finished writes, and no conditional write.
