# Where the time goes

## The question

With 600 storage nodes, 30 control nodes and 50 gateways at 320,000 requests/s, do machines compute or wait, and for what? Which machines end a load or a repair last, and why?
One machine cannot answer that: its 32 cores are fewer than the 72 that the load needs, and its nodes share a disk and have no network between them.
The earlier runs recorded neither the stages of a request, nor steal time and retransmissions per machine, nor when each node finished a repair.
