package apibench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	// RegionName is the one region of the measured world.
	RegionName = "europe"
	// The small players have the accounts 1 to playerCount.
	playerCount  = 10_000
	largeAccount = playerCount + 1
	fundingKey   = "funding"
	// setupConcurrency is the number of untimed writes in flight.
	setupConcurrency = 1024
)

// world seeds the players, and builds the requests of each case.
type world struct {
	client *client.Client
	// entryID is a ledger entry of the large player.
	entryID uint64
	// requestCount numbers all requests, for fresh accounts and opaque keys.
	requestCount int
	// buildCount numbers the calls of buildRequests, so that a request and its setup share a $fresh number.
	buildCount int
}

func formatPlayer(account int) string { return RegionName + ":" + strconv.Itoa(account) }

// seed funds every player, and gives the large one its items and listings.
func (w *world) seed(ctx context.Context, options Options) error {
	funding := `idempotency_key: "` + fundingKey + `" ` + own +
		`mint {reason: "seed" amounts [{asset: "gold" quantity: 1000000000}, {asset: "copper_ore" quantity: 10000000}]}`
	items := own + fmt.Sprintf(`mint {reason: "seed" amounts {asset: "sunblade" quantity: %d}}`, command.MaxUniqueMintCount)
	for _, step := range []struct {
		text    string
		count   int
		isLarge bool
	}{
		{funding, playerCount, false}, {funding, 1, true},
		// The transfer exceeds the balance limit, so the large player has claimable gems.
		{own + mintGems, 1, true}, {`player: "$other" ` + mintGems, 1, true},
		{`player: "$other" transfer {recipient: "$player" amounts ` + allGems + `}`, 1, true},
		{items, options.InventorySize / command.MaxUniqueMintCount, true}, {own + createListing, options.ListingCount, false},
	} {
		if _, err := w.executeWrites(ctx, step.text, step.count, step.count, step.isLarge); err != nil {
			return fmt.Errorf("seed the world: %w", err)
		}
	}
	ledger, err := w.client.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
		ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: formatPlayer(largeAccount), PageSize: 1},
	}})
	for _, entry := range ledger.GetLedgerEntryPage().GetEntries() {
		w.entryID = entry.GetId()
	}
	return err
}

// parseRequest expands text for the request with the given index, into request.
func (w *world) parseRequest(request proto.Message, text string, index, count int, isLarge bool, setup *sunreachv1.WriteResponse) error {
	w.requestCount++
	account := 1 + index%playerCount
	if isLarge {
		account = largeAccount
	}
	expanded := os.Expand(text, func(name string) string {
		switch name {
		case "player":
			return formatPlayer(account)
		case "other":
			return formatPlayer(1 + (index+playerCount/2)%playerCount)
		case "fresh":
			return fmt.Sprintf("%06d%09d", w.buildCount, index)
		case "new":
			return formatPlayer(largeAccount + w.requestCount)
		default:
			values := map[string]uint64{"id": setup.GetId(), "serial": setup.GetSerial(), "count": uint64(count), "entry": w.entryID}
			return strconv.FormatUint(values[name], 10)
		}
	})
	if err := prototext.Unmarshal([]byte(expanded), request); err != nil {
		return fmt.Errorf("parse %.80q: %w", strings.TrimSpace(expanded), err)
	}
	return nil
}

// executeWrites runs writeCount untimed writes, in which $count is count.
func (w *world) executeWrites(ctx context.Context, text string, writeCount, count int, isLarge bool) ([]*sunreachv1.WriteResponse, error) {
	responses := make([]*sunreachv1.WriteResponse, writeCount)
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for index := range responses {
		request := &sunreachv1.WriteRequest{}
		parseError := w.parseRequest(request, text, index, count, isLarge, nil)
		group.Go(func() (err error) {
			if err = parseError; err == nil {
				responses[index], err = w.client.Write(ctx, request)
			}
			return err
		})
	}
	return responses, group.Wait()
}

func (w *world) executePurchases(ctx context.Context, operation benchmarkCase, setups []*sunreachv1.WriteResponse) error {
	for index, setup := range setups {
		request := &sunreachv1.WriteRequest{}
		if err := w.parseRequest(request, operation.purchase, index, len(setups), operation.isLarge, setup); err != nil {
			return err
		}
		response, err := w.client.Write(ctx, request)
		if err != nil {
			return err
		}
		setup.Serial = response.GetSerial()
	}
	return nil
}

// waitForMail waits until the mail of the last setups is in its mailbox. A channel keeps its order, so the earlier mail is too.
func (w *world) waitForMail(ctx context.Context, setups []*sunreachv1.WriteResponse) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var group errgroup.Group
	for index := max(0, len(setups)-setupConcurrency); index < len(setups); index++ {
		query := &sunreachv1.ListPlayerMailRequest{Player: formatPlayer(1 + index%playerCount)}
		group.Go(func() error {
			return admin.PollUntil(ctx, func() error {
				response, err := w.client.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListPlayerMail{ListPlayerMail: query}})
				page := response.GetMailPage()
				if query.PageToken = page.GetNextPageToken(); slices.ContainsFunc(page.GetMail(), func(mail *sunreachv1.Mail) bool { return mail.MailId == setups[index].Id }) {
					return nil
				}
				return cmp.Or(err, fmt.Errorf("player=%s does not have mail_id=%d", query.Player, setups[index].Id))
			})
		})
	}
	return group.Wait()
}

// buildRequests runs the setup of a case, and returns count requests that must succeed.
func (w *world) buildRequests(ctx context.Context, operation benchmarkCase, keyKind string, count int) ([]proto.Message, error) {
	w.buildCount++
	setups := []*sunreachv1.WriteResponse{nil}
	if operation.setup != "" {
		setupCount := count
		if operation.isSetupShared {
			setupCount = 1
		}
		var err error
		if setups, err = w.executeWrites(ctx, operation.setup, setupCount, count, operation.isLarge); err != nil {
			return nil, fmt.Errorf("setup: %w", err)
		}
	}
	if operation.setup == otherMail {
		if err := w.waitForMail(ctx, setups); err != nil {
			return nil, fmt.Errorf("wait for the mail: %w", err)
		}
	}
	if operation.purchase != "" {
		if err := w.executePurchases(ctx, operation, setups); err != nil {
			return nil, fmt.Errorf("purchase: %w", err)
		}
	}
	requests := make([]proto.Message, count)
	for index := range requests {
		if requests[index] = new(sunreachv1.WriteRequest); operation.isRead {
			requests[index] = new(sunreachv1.ReadRequest)
		}
		if err := w.parseRequest(requests[index], operation.text, index, count, operation.isLarge, setups[index%len(setups)]); err != nil {
			return nil, err
		}
		if write, isWrite := requests[index].(*sunreachv1.WriteRequest); isWrite && write.IdempotencyKey == "" {
			if write.IdempotencyKey = client.NewKey(); keyKind == KeyOpaque {
				write.IdempotencyKey = "receipt-" + strconv.Itoa(w.requestCount)
			}
		}
	}
	if operation.isAwaited {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return requests, admin.PollUntil(ctx, func() error {
			_, err := w.client.Read(ctx, requests[0].(*sunreachv1.ReadRequest))
			return err
		})
	}
	return requests, nil
}
