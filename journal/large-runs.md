# The runs at full density

## The question

Does a fifth of the deployment, with 133 million keys per index group and 10 million bodies per storage node, survive a gateway's crash, a stalled group and the loss of a domain at its peak of 64,000 requests/s?
One machine cannot answer that: the 15 index replicas need 240 GB of disk, the 120 storage nodes 73 GB of memory, and a repair must compete with requests for real links.
The smallest cluster has one replica per control machine, because a machine's disk has 32 GiB: 18 control machines, 6 gateways, 24 storage machines and 4 generators.
