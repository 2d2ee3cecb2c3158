# A checkpoint listed a back-filled batch that a failed sync had lost

After a failed sync, a node stores its own commits again, because the kernel may have dropped their pages. Back-fill keeps no copy, so the next checkpoint listed its lost
batches as stored until a read or a scrub met them. A node test showed this once, when its member started late and back-filled batch 1.

A checkpoint that follows a failed sync now reads the batches stored since the previous one, and turns the damaged ones into gaps. The first test of this passed without the fix,
because a checkpoint of six batches reads them all for the history tree. The node test now injects its failure after any back-fill, since it denies the node its peers.
