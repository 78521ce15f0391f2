# Slow errors of the control clocks

## Problem

A group follows its voters' clocks by 1 ms per second, and by small steps, even while every gateway is right. One known issue covered four cases. They were separated by reasoning, and nothing was built.

| case | is there a case with equal inputs that needs the opposite answer? |
|---|---|
| Most voters run fast or slow. | Yes. An oscillator drives the monotonic clock too, so the readings equal those of right voters, with every other node drifting the other way. |
| They step once by up to 2 s. | Yes. It equals the correction of an error that the other nodes keep. |
| They start behind after an outage of all nodes. | Yes. It equals a shorter outage after which the others are ahead ([that bug](bugs/one-gateway-clock-prolongs-ttl.md)). |
| They start behind, and only storage nodes ran through. | No: those nodes' uptimes have measured the outage. It stays open. |
| Small steps add up over several elections, faster than any drift. | No. It stays open. |

The three opposite answers rest on one promise: clocks of gateways and storage nodes that drift or start wrong make no key unavailable. Without it, 503 would be a right answer to both cases of each pair.
I first listed them as outside certkv's reach. An independent check rejected that, because the requirements do not demand this promise. So they are listed as accepted: preventing them costs availability.

## Options

| option | verdict |
|---|---|
| Treat the time between the voters and steadily drifting gateways as uncertain | It gives up that promise. A cluster without time synchronization would refuse a growing share of its keys and lists, where it now errs by seconds per day. |
| Storage nodes as a third opinion | It decides the fourth case, and drift of the control nodes alone. But they would vote in every rule of [clock-outages.md](clock-outages.md), and drift that they share stays undecidable. |
| Keep the anchor of the accepted clock across terms | It stops the steps between elections. Those at an election still add up, once the gateways have been logged as wrong. |
| Also log the gateways' median offset, and charge its change at each election to the anchor | The likely fix of the last case. It must skip gateways that stepped or restarted, or else their small steps would add up instead. |
