package queries

import (
	"cmp"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/mail"
)

// BuildMail returns the API form of source.
func (r *Reader) BuildMail(source *mail.Mail) *sunreachv1.Mail {
	contents := &sunreachv1.SendMail{
		Recipient: r.Layout.FormatPlayer(source.Recipient), Currency: r.Catalog.GetAssetName(source.Price.Asset), Price: source.Price.Quantity,
		Text: string(source.Text), DurationMs: source.DurationMilliseconds,
	}
	for _, attachment := range source.Attachments {
		contents.Attachments = append(contents.Attachments, r.getFormatter().buildAmount(attachment))
	}
	return &sunreachv1.Mail{
		MailId: source.ID, Sender: r.Layout.FormatPlayer(source.Sender), Contents: contents, SentAt: int64(source.SentAt), ExpiresAt: int64(source.ExpiresAt),
	}
}

func (r *Reader) queryPlayerMail(request *sunreachv1.ListPlayerMailRequest) *sunreachv1.ReadResponse {
	page, index := &sunreachv1.MailPage{}, holdings.IndexReceivedMail
	if request.GetSent() {
		index = holdings.IndexSentMail
	}
	nextPageToken, failure := r.scanPage(request, index, func(key uint64) int {
		source := r.Mail.ReadMail(index, key)
		page.Mail = append(page.Mail, r.BuildMail(&source))
		return page.Mail[len(page.Mail)-1].SizeVT()
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_MailPage{MailPage: page}})
}

func (r *Reader) queryTradeInvitations(request *sunreachv1.ListTradeInvitationsRequest) *sunreachv1.ReadResponse {
	page := &sunreachv1.TradeInvitationPage{}
	nextPageToken, failure := r.scanPage(request, holdings.IndexInvitations, func(tradeID uint64) int {
		source := r.Trades.GetInvitation(tradeID)
		built := &sunreachv1.TradeInvitation{TradeId: tradeID, Opener: r.Layout.FormatPlayer(source.Opener), ExpiresAt: int64(source.ExpiresAt)}
		page.Invitations = append(page.Invitations, built)
		return len(built.GetOpener())
	})
	page.NextPageToken = nextPageToken
	return cmp.Or(failure, &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_TradeInvitationPage{TradeInvitationPage: page}})
}
