package command

import "github.com/sulvane/sunreach/internal/base/format"

// Operation selects what a Command does.
type Operation uint8

// The operations, each with the fields of Command that it uses. The codes are
// part of the stored format, and their order has no meaning. They are below flagTimestampLead.
const (
	OperationTransfer          Operation = 1  // Counterparty, Debits
	OperationExchange          Operation = 2  // Debits (sunk), Credits (minted), Updates, Reason
	OperationMint              Operation = 3  // Credits, Reason
	OperationSink              Operation = 4  // Debits, Reason
	OperationCreateListing     Operation = 5  // Debits (one), Currency, Price or Auction, DurationMilliseconds
	OperationCancelListing     Operation = 6  // Target
	OperationBuy               Operation = 7  // Target, Currency, Price (maximum per unit), Quantity
	OperationBid               Operation = 8  // Target, Currency, Price
	OperationBuyDrop           Operation = 9  // Target
	OperationCreatePlayer      Operation = 10 // no fields
	OperationClaimDeliveries   Operation = 11 // Debits (claimable), or none for all that fits
	OperationAcquireLease      Operation = 12 // no fields
	OperationOpenTrade         Operation = 13 // Counterparty, Debits, DurationMilliseconds
	OperationOfferTrade        Operation = 14 // Target, Debits
	OperationConfirmTrade      Operation = 15 // Target, OfferVersion
	OperationCancelTrade       Operation = 16 // Target
	OperationCreateDrop        Operation = 17 // Drop, DropOptions, Currency, Price, Auction, DurationMilliseconds (of the auctions)
	OperationControlDrop       Operation = 18 // Target, DropAction, Drop.OpensAt
	OperationFreezePlayer      Operation = 19 // IsEnabled (true freezes)
	OperationRemoveListing     Operation = 20 // Target
	OperationSetSwitch         Operation = 21 // Feature, Reason, IsEnabled
	OperationCompensate        Operation = 22 // Target (the corrected ledger entry), Debits, Credits, Reason, IsAdditional
	OperationUpdateCatalog     Operation = 23 // Text (from catalog.Catalog.Append)
	OperationAbandonKey        Operation = 24 // IsEnabled (true includes the writes of player tokens)
	OperationDiscardDeliveries Operation = 25 // Debits (claimable)
	OperationEnterDraw         Operation = 35 // Target
	OperationReverseDropSale   Operation = 36 // Target, Serial
	OperationCreateOrder       Operation = 40 // Target (the book), Order, Currency, Price (the limit per unit), Quantity, DurationMilliseconds
	OperationCancelOrder       Operation = 41 // Target
	OperationRedeemReceipt     Operation = 50 // Receipt, Credits, Reason
	OperationReverseReceipt    Operation = 51 // Receipt, Shortfall, Reason
	OperationClawBack          Operation = 52 // Debits, Shortfall, Reason
	OperationSendMail          Operation = 53 // Counterparty, Debits, Currency, Price, DurationMilliseconds, Text
	OperationAcceptMail        Operation = 54 // Target
	OperationReturnMail        Operation = 55 // Target
	OperationSetSystemAccount  Operation = 56 // IsEnabled
	OperationMovePlayer        Operation = 57 // Counterparty (the new ID)
	OperationErasePlayer       Operation = 58 // no fields
)

// Descriptor has everything that code outside an operation's module knows about it.
type Descriptor struct {
	Code Operation
	// Name is the operation's field name in WriteRequest.
	Name string
	// MinVersion is the first cluster version that has the operation.
	MinVersion format.Version
	Roles      RoleSet
	// Feature is the switch that disables the operation, or zero.
	Feature      Feature
	RateLimitKey RateLimitKey
	Player       PlayerRule
	// IsUnrestricted says that no freeze stops the operation, and no stale lease an operator's action.
	IsUnrestricted bool
	// OnlyReturnsEscrow says that no value changes its owner, so a freeze stops only a player's token.
	OnlyReturnsEscrow bool
	Target            TargetKind
	// HasPayment says that the operation holds funds, or the goods of a sell order, for its target to decide on.
	HasPayment bool
	Result     ResultKind

	// fields are the parts of a Command that the operation encodes, besides Target.
	fields field
	// isValid, if set, checks what IsValid does not check for every operation.
	isValid func(*Command) bool
}

// RoleSet is a bit set of the token roles that may issue an operation.
type RoleSet uint8

// The roles that can write.
const (
	RoleOperator RoleSet = 1 << iota
	RoleGameServer
	RolePlayer

	serviceRoles = RoleOperator | RoleGameServer
	everyRole    = serviceRoles | RolePlayer
)

// RateLimitKey is the key that admission counts a write under, besides its player.
type RateLimitKey uint8

// The rate limit keys.
const (
	RateLimitPlayerOnly RateLimitKey = iota
	// RateLimitRecipient is Counterparty, whose shard gets a message for each write.
	RateLimitRecipient
	// RateLimitListing is Target, a listing or an order book, whose shard gets a message for each write.
	RateLimitListing
	// RateLimitDrop is Target, for which each region has its own buckets.
	RateLimitDrop
)

// PlayerRule says what an operation requires of Command.Player.
type PlayerRule uint8

// The player rules.
const (
	// PlayerMustExist rejects an unknown player.
	PlayerMustExist PlayerRule = iota
	// PlayerIsCreated creates an unknown player, unless the command has debits or updates.
	PlayerIsCreated
	// PlayerIsOptional is PlayerIsCreated for an action on something else. The
	// player scopes the key and has the ledger entry, and defaults to the zero PlayerID.
	PlayerIsOptional
	// PlayerIsZero is PlayerIsOptional for an action that one shard must order.
	PlayerIsZero
)

// TargetKind says what Command.Target identifies.
type TargetKind uint8

// The kinds of target.
const (
	TargetNone TargetKind = iota
	TargetListing
	TargetDrop
	TargetTrade
	// TargetLedgerEntry is on disk, so the command needs evidence of its owner.
	TargetLedgerEntry
	// TargetBook is a topology.ShardMap.GetBookID.
	TargetBook
	TargetOrder
	// TargetMail is on the player's own shard, whichever has created it.
	TargetMail
)

// field is a bit set of the parts of a Command.
type field uint32

const (
	fieldCounterparty field = 1 << iota
	fieldDebits
	fieldCredits
	fieldReason
	fieldPrice // Currency and Price
	fieldQuantity
	fieldAuction
	fieldDuration
	fieldOfferVersion
	fieldDrop
	fieldControl // DropAction, Feature and IsEnabled
	fieldText
	fieldDropOptions
	fieldSerial
	fieldAdditional
	// fieldOptionalDebits is Debits, omitted if empty. format.Version1 has none.
	fieldOptionalDebits
	// fieldUpdates is Updates, omitted if empty.
	fieldUpdates
	fieldOrder
	fieldReceipt
	// fieldShortfall is Shortfall, omitted if zero.
	fieldShortfall
)

func (f field) contains(part field) bool { return f&part != 0 }

var descriptors = []Descriptor{
	{
		Code: OperationTransfer, Name: "transfer", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTransfers, RateLimitKey: RateLimitRecipient,
		fields: fieldCounterparty | fieldDebits, isValid: func(c *Command) bool { return len(c.Debits) > 0 },
	},
	{
		Code: OperationExchange, Name: "exchange", MinVersion: format.Version1, Roles: serviceRoles,
		Feature: FeatureMintReason, Player: PlayerIsCreated, Result: ResultExchange,
		fields: fieldDebits | fieldCredits | fieldReason | fieldUpdates, isValid: areUpdatesValid,
	},
	{
		Code: OperationMint, Name: "mint", MinVersion: format.Version1, Roles: serviceRoles,
		Feature: FeatureMintReason, Player: PlayerIsCreated,
		fields: fieldCredits | fieldReason,
	},
	{
		Code: OperationSink, Name: "sink", MinVersion: format.Version1, Roles: serviceRoles,
		fields: fieldDebits | fieldReason,
	},
	{
		Code: OperationCreateListing, Name: "create_listing", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, Result: ResultListing,
		fields: fieldDebits | fieldPrice | fieldAuction | fieldDuration, isValid: isValidListing,
	},
	{
		Code: OperationCancelListing, Name: "cancel_listing", MinVersion: format.Version1, Roles: everyRole,
		Target: TargetListing, Result: ResultListing,
	},
	{
		Code: OperationBuy, Name: "buy", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitListing, Target: TargetListing, HasPayment: true,
		fields: fieldPrice | fieldQuantity, isValid: func(c *Command) bool { return c.Price > 0 && c.Quantity > 0 },
	},
	{
		Code: OperationBid, Name: "bid", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitListing, Target: TargetListing, HasPayment: true,
		fields: fieldPrice, isValid: func(c *Command) bool { return c.Price > 0 },
	},
	{
		Code: OperationBuyDrop, Name: "buy_drop", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitDrop, Target: TargetDrop, HasPayment: true,
	},
	{
		Code: OperationCreatePlayer, Name: "create_player", MinVersion: format.Version1, Roles: serviceRoles,
		Player: PlayerIsCreated,
	},
	{
		Code: OperationClaimDeliveries, Name: "claim_deliveries", MinVersion: format.Version1, Roles: everyRole,
		fields: fieldOptionalDebits,
	},
	{
		Code: OperationDiscardDeliveries, Name: "discard_deliveries", MinVersion: format.Version2, Roles: everyRole,
		fields: fieldDebits, isValid: func(c *Command) bool { return len(c.Debits) > 0 },
	},
	{
		Code: OperationAcquireLease, Name: "acquire_lease", MinVersion: format.Version1, Roles: serviceRoles,
		IsUnrestricted: true, Result: ResultLeaseEpoch,
	},
	{
		Code: OperationOpenTrade, Name: "open_trade", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitRecipient, Result: ResultObject,
		fields: fieldCounterparty | fieldDebits | fieldDuration, isValid: func(c *Command) bool { return c.DurationMilliseconds > 0 },
	},
	{
		Code: OperationOfferTrade, Name: "offer_trade", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, Target: TargetTrade, Result: ResultOfferVersion,
		fields: fieldDebits,
	},
	{
		Code: OperationConfirmTrade, Name: "confirm_trade", MinVersion: format.Version1, Roles: everyRole,
		Feature: FeatureTrading, Target: TargetTrade,
		fields: fieldOfferVersion,
	},
	{
		Code: OperationCancelTrade, Name: "cancel_trade", MinVersion: format.Version1, Roles: everyRole,
		OnlyReturnsEscrow: true, Target: TargetTrade,
	},
	{
		Code: OperationCreateDrop, Name: "create_drop", MinVersion: format.Version1, Roles: RoleOperator,
		Player: PlayerIsOptional, IsUnrestricted: true, Result: ResultObject,
		fields: fieldDrop | fieldDropOptions | fieldPrice | fieldAuction | fieldDuration, isValid: isValidDrop,
	},
	{
		Code: OperationControlDrop, Name: "control_drop", MinVersion: format.Version1, Roles: RoleOperator,
		Player: PlayerIsOptional, IsUnrestricted: true, Target: TargetDrop, Result: ResultControl,
		fields: fieldControl | fieldDrop, isValid: func(c *Command) bool { return c.DropAction.String() != "" },
	},
	{
		Code: OperationFreezePlayer, Name: "freeze_player", MinVersion: format.Version1, Roles: RoleOperator,
		IsUnrestricted: true,
		fields:         fieldControl,
	},
	{
		Code: OperationRemoveListing, Name: "remove_listing", MinVersion: format.Version1, Roles: RoleOperator,
		Player: PlayerIsOptional, IsUnrestricted: true, Target: TargetListing,
	},
	{
		Code: OperationSetSwitch, Name: "set_switch", MinVersion: format.Version1, Roles: RoleOperator,
		Player: PlayerIsOptional, IsUnrestricted: true, Result: ResultControl,
		fields: fieldControl | fieldReason, isValid: func(c *Command) bool { return c.Feature.String() != "" },
	},
	{
		Code: OperationCompensate, Name: "compensate", MinVersion: format.Version1, Roles: RoleOperator,
		IsUnrestricted: true, Target: TargetLedgerEntry, Result: ResultShortfall,
		fields: fieldDebits | fieldCredits | fieldReason | fieldAdditional | fieldShortfall,
	},
	{
		Code: OperationUpdateCatalog, Name: "update_catalog", MinVersion: format.Version1, Roles: RoleOperator,
		Player: PlayerIsZero, IsUnrestricted: true,
		fields: fieldText,
	},
	{
		Code: OperationAbandonKey, Name: "abandon_key", MinVersion: format.Version2, Roles: everyRole,
		Player: PlayerIsCreated, IsUnrestricted: true,
		fields: fieldControl,
	},
	{
		Code: OperationEnterDraw, Name: "enter_draw", MinVersion: format.Version2, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitDrop, Target: TargetDrop, HasPayment: true,
	},
	{
		Code: OperationReverseDropSale, Name: "reverse_drop_sale", MinVersion: format.Version2, Roles: RoleOperator,
		IsUnrestricted: true, Target: TargetDrop,
		fields: fieldSerial,
	},
	{
		Code: OperationCreateOrder, Name: "create_order", MinVersion: format.Version4, Roles: everyRole,
		Feature: FeatureTrading, RateLimitKey: RateLimitListing, Target: TargetBook, HasPayment: true, Result: ResultOrder,
		fields: fieldOrder | fieldPrice | fieldQuantity | fieldDuration, isValid: isValidOrder,
	},
	{
		Code: OperationCancelOrder, Name: "cancel_order", MinVersion: format.Version4, Roles: everyRole,
		OnlyReturnsEscrow: true, Target: TargetOrder, Result: ResultOrder,
	},
	{
		Code: OperationRedeemReceipt, Name: "redeem_receipt", MinVersion: format.Version4, Roles: serviceRoles,
		Feature: FeatureMintReason,
		fields:  fieldReceipt | fieldCredits | fieldReason, isValid: func(c *Command) bool { return len(c.Credits) > 0 },
	},
	{
		Code: OperationReverseReceipt, Name: "reverse_receipt", MinVersion: format.Version4, Roles: serviceRoles,
		IsUnrestricted: true, Result: ResultShortfall,
		fields: fieldReceipt | fieldShortfall | fieldReason, isValid: hasShortfallPolicy,
	},
	{
		Code: OperationClawBack, Name: "claw_back", MinVersion: format.Version4, Roles: RoleOperator,
		IsUnrestricted: true, Result: ResultShortfall,
		fields: fieldDebits | fieldShortfall | fieldReason, isValid: hasShortfallPolicy,
	},
	{
		Code: OperationSendMail, Name: "send_mail", MinVersion: format.Version4, Roles: everyRole,
		Feature: FeatureTransfers, RateLimitKey: RateLimitRecipient, Result: ResultObject,
		fields: fieldCounterparty | fieldDebits | fieldPrice | fieldDuration | fieldText, isValid: isValidMail,
	},
	{
		Code: OperationAcceptMail, Name: "accept_mail", MinVersion: format.Version4, Roles: everyRole,
		Feature: FeatureTransfers, Target: TargetMail,
	},
	{
		Code: OperationReturnMail, Name: "return_mail", MinVersion: format.Version4, Roles: everyRole,
		OnlyReturnsEscrow: true, Target: TargetMail,
	},
	{
		Code: OperationSetSystemAccount, Name: "set_system_account", MinVersion: format.Version4, Roles: serviceRoles,
		IsUnrestricted: true,
		fields:         fieldControl,
	},
	{
		Code: OperationMovePlayer, Name: "move_player", MinVersion: format.Version4, Roles: serviceRoles,
		fields: fieldCounterparty, isValid: isValidMove,
	},
	{
		Code: OperationErasePlayer, Name: "erase_player", MinVersion: format.Version4, Roles: RoleOperator,
		IsUnrestricted: true,
		isValid:        isClosable,
	},
}

var descriptorsByCode = func() (byCode [256]Descriptor) {
	for _, descriptor := range descriptors {
		byCode[descriptor.Code] = descriptor
	}
	return byCode
}()

// ListOperations returns every operation.
func ListOperations() (operations []Operation) {
	for _, descriptor := range descriptors {
		operations = append(operations, descriptor.Code)
	}
	return operations
}

// GetDescriptor returns the operation's descriptor, which must not be modified.
// That of an unknown operation is zero, so no role may issue it.
func (o Operation) GetDescriptor() *Descriptor { return &descriptorsByCode[o] }

// IsKnown reports whether this binary has the operation.
func (o Operation) IsKnown() bool { return o.GetDescriptor().Code != 0 }

// String returns the operation's field name in WriteRequest.
func (o Operation) String() string {
	if !o.IsKnown() {
		return "unknown"
	}
	return o.GetDescriptor().Name
}

// IsOperator reports whether only an operator may issue the operation.
func (o Operation) IsOperator() bool { return o.GetDescriptor().Roles == RoleOperator }

// ChangesSupply reports whether the operation mints or sinks at its caller's request.
func (o Operation) ChangesSupply() bool {
	fields := o.GetDescriptor().fields
	return fields.contains(fieldReason) && fields.contains(fieldDebits|fieldCredits|fieldReceipt) || o == OperationDiscardDeliveries
}

// HasPayment reports whether the operation holds funds for a listing or drop to decide on.
func (o Operation) HasPayment() bool { return o.GetDescriptor().HasPayment }

// InvolvesListing reports whether the operation creates a listing or has one as its target.
func (d *Descriptor) InvolvesListing() bool {
	return d.Target == TargetListing || d.Result == ResultListing
}
