package consensus

import "github.com/corvane/certkv/internal/control/consensus/protocol"

// frameTargetBytes is the size after which the next envelope for a peer starts another frame.
const frameTargetBytes = 256 << 10

// outbox coalesces the envelopes of all groups into one frame per peer node. Its buffers are reused.
type outbox struct {
	frames []outgoingFrame
}

type outgoingFrame struct {
	nodeID uint32
	isBulk bool
	data   []byte
}

func (o *outbox) add(e *protocol.Envelope) {
	frame := o.getFrame(GetReplicaNodeID(e.To), e.Chunk != nil)
	frame.data = protocol.AppendEnvelope(frame.data, e)
}

func (o *outbox) getFrame(nodeID uint32, isBulk bool) *outgoingFrame {
	for i := range o.frames {
		if frame := &o.frames[i]; frame.nodeID == nodeID && frame.isBulk == isBulk && len(frame.data) < frameTargetBytes {
			return frame
		}
	}
	if len(o.frames) < cap(o.frames) {
		o.frames = o.frames[:len(o.frames)+1]
	} else {
		o.frames = append(o.frames, outgoingFrame{})
	}
	frame := &o.frames[len(o.frames)-1]
	frame.nodeID, frame.isBulk = nodeID, isBulk
	frame.data = append(frame.data[:0], make([]byte, protocol.FrameHeaderBytes)...)
	return frame
}

// flushOutbox sends under mutex, which keeps the frames for each peer in order.
func (h *Host) flushOutbox() {
	frames := h.outbox.frames
	if len(frames) == 0 {
		return
	}
	unixMillis := h.options.WallClock().UnixMilli()
	for i := range frames {
		frame := &frames[i]
		protocol.PutFrameHeader(frame.data, unixMillis)
		if frame.isBulk {
			h.options.Transport.SendBulk(frame.nodeID, frame.data)
		} else {
			h.options.Transport.Send(frame.nodeID, frame.data)
		}
		if cap(frame.data) > frameTargetBytes {
			frame.data = nil
		}
	}
	h.metrics.frames.Add(float64(len(frames)))
	h.outbox.frames = frames[:0]
}
