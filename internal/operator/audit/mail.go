package audit

import "github.com/sulvane/sunreach/internal/economy"

// mailRecord is what one shard says about a mail: its sender's, or its recipient's.
type mailRecord struct {
	ID uint64
	// Attachments is the sum of their FingerprintHolding.
	Attachments uint64
	IsReceived  bool
}

func (s *replicaAudit) addMail(part *economy.State) {
	for open := range part.GetView().Mail.All {
		added := mailRecord{ID: open.ID, IsReceived: open.IsReceived()}
		for _, attachment := range open.Attachments {
			added.Attachments += FingerprintHolding(uint32(attachment.Asset), attachment.Serial, false, attachment.Quantity)
		}
		s.Mail = append(s.Mail, added)
	}
}

// checkMail verifies that each mail in a mailbox is there once, and is what its sender's shard awaits. A sent mail
// without a received one may be on its way in either direction, in a message that need not carry value.
func (r *Report) checkMail(summaries []*ShardSummary) {
	sent := map[uint64]uint64{}
	for _, summary := range summaries {
		for _, open := range summary.Mail {
			if !open.IsReceived {
				sent[open.ID] = open.Attachments
			}
		}
	}
	for _, summary := range summaries {
		for _, open := range summary.Mail {
			if attachments, isSent := sent[open.ID]; open.IsReceived && (!isSent || attachments != open.Attachments) {
				r.addViolation("mail_id=%d in a mailbox of shard=%s is not a mail that its sender's shard awaits", open.ID, summary.Shard)
			} else if open.IsReceived {
				delete(sent, open.ID)
			}
		}
	}
}
