package command

// Limits of one mail.
const (
	MaxAttachmentCount   = 16
	MaxMailTextSizeBytes = 2048
)

func isValidMail(c *Command) bool {
	hasValidPrice := c.Price == 0 && c.Currency == 0 || c.Price > 0 && len(c.Debits) > 0
	return hasValidPrice && c.DurationMilliseconds > 0 && len(c.Debits) <= MaxAttachmentCount && len(c.Text) <= MaxMailTextSizeBytes
}
