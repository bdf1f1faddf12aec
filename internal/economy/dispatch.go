package economy

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// dispatcher has the handlers of all modules.
type dispatcher struct {
	operations  [256]module.Operation
	credits     [message.CreditKindCount]func(*message.Credit) error
	notices     map[message.Kind]func(*message.Notice) error
	settings    map[message.SettingKind]func([]byte) error
	superseding map[message.SettingKind]func([]byte) hlc.Timestamp
	timers      map[uint8]func(uint64)
}

// registerModules panics unless each operation, credit, notice and setting has exactly
// one complete handler, so that nothing can reach another's.
func (s *State) registerModules(modules ...module.Module) {
	s.modules = modules
	s.handlers.notices = map[message.Kind]func(*message.Notice) error{
		message.KindSetting: s.applySettingNotice, message.KindChecksumProbe: ignoreChecksumProbe, message.KindRegionReady: s.applyRegionReady,
	}
	s.handlers.settings, s.handlers.timers = map[message.SettingKind]func([]byte) error{}, map[uint8]func(uint64){apply.TimerBroadcast: s.holds.ExpireBroadcast}
	s.handlers.superseding = map[message.SettingKind]func([]byte) hlc.Timestamp{}
	operations := map[command.Operation]module.Operation{}
	credits := map[message.CreditKind]func(*message.Credit) error{message.CreditPlain: s.applyPlainCredit}
	for _, registered := range modules {
		handlers := registered.ListHandlers()
		addHandlers(operations, handlers.Operations)
		addHandlers(credits, handlers.Credits)
		addHandlers(s.handlers.notices, handlers.Notices)
		addHandlers(s.handlers.settings, handlers.Settings)
		addHandlers(s.handlers.superseding, handlers.Superseding)
		addHandlers(s.handlers.timers, handlers.Timers)
	}
	for _, operation := range command.ListOperations() {
		steps := operations[operation]
		isLocal := steps.Execute != nil && steps.Reserve == nil && steps.Decide == nil && steps.Settle == nil
		isPending := steps.Execute == nil && steps.Reserve != nil && steps.Settle != nil
		if !isLocal && !isPending {
			panic(fmt.Sprintf("economy: operation=%s needs either Execute, or Reserve and Settle", operation))
		}
		s.handlers.operations[operation] = steps
	}
	for kind, handler := range credits {
		s.handlers.credits[kind] = handler
	}
	for kind := message.CreditOrder; kind < message.CreditKindCount; kind++ {
		requireHandler(credits, kind)
	}
	for kind := message.KindSetting; kind < message.KindCount; kind++ {
		requireHandler(s.handlers.notices, kind)
	}
	for kind := message.SettingCatalog; kind < message.SettingKindCount; kind++ {
		requireHandler(s.handlers.settings, kind)
	}
}

func addHandlers[K comparable, V any](target, added map[K]V) {
	for key, handler := range added {
		if _, exists := target[key]; exists {
			panic(fmt.Sprintf("economy: %T=%v has two handlers", key, key))
		}
		target[key] = handler
	}
}

func requireHandler[K comparable, V any](handlers map[K]V, key K) {
	if _, exists := handlers[key]; !exists {
		panic(fmt.Sprintf("economy: %T=%v has no handler", key, key))
	}
}

// deliverLocalMessages applies the messages that the shard has sent to itself.
func (s *State) deliverLocalMessages() {
	if s.messages.HasLocalMessages() {
		s.messages.LocalMessages(s.applyLocalMessage)
	}
}

func (s *State) applyLocalMessage(encoded []byte) bool {
	s.requireValidMessage(&s.localMessage, s.localMessage.Decode(s.context.Shard, encoded))
	s.applyMessage(&s.localMessage)
	return true
}

func (s *State) applyMessage(incoming *message.Incoming) {
	if incoming.Source != s.context.Shard {
		amounts, goods, _, _ := incoming.GetValue()
		s.holdings.CountReceived(amounts)
		s.holdings.CountReceived(goods)
		s.context.ResumedEpoch = max(s.context.ResumedEpoch, incoming.GetResumedEpoch())
	}
	switch incoming.Kind {
	case message.KindCredit:
		s.context.ExternalReference = incoming.Credit.ExternalReference
		s.requireValidMessage(incoming, s.handlers.credits[incoming.Credit.Kind](&incoming.Credit))
	case message.KindRequest:
		s.requireValidMessage(incoming, s.applyRequest(&incoming.Request))
	case message.KindSettlement:
		s.requireValidMessage(incoming, s.applySettlement(&incoming.Settlement))
	default:
		s.requireValidMessage(incoming, s.handlers.notices[incoming.Kind](&incoming.Notice))
	}
	s.context.ExternalReference = nil
}

func (s *State) applyPlainCredit(credit *message.Credit) error {
	s.trades.ForgetOffer(credit)
	s.inventory.ApplyCredit(credit)
	return nil
}

func (s *State) applyRequest(request *message.Request) error {
	decide := s.handlers.operations[request.Operation].Decide
	if decide == nil {
		return fmt.Errorf("operation=%d has no request", request.Operation)
	}
	if len(request.Setting) > 0 {
		if err := s.applySetting(request.Setting); err != nil {
			return err
		}
	}
	s.context.ExternalReference = request.ExternalReference
	if !s.context.Superseded.IgnoresSwitchesAtOwner && s.settings.IsRequestBlocked(request.Operation) {
		s.messages.SendDecision(request, command.NewResult(command.CodeFeatureDisabled))
	} else if rejection := decide(request); rejection.Code != 0 {
		s.messages.SendDecision(request, rejection)
	}
	return nil
}

func (s *State) applySettlement(settlement *message.Settlement) error {
	hold := s.holds.Find(settlement.HoldID)
	if hold == nil {
		if s.holds.AcceptLateAcknowledgement(settlement) {
			return nil
		}
		return fmt.Errorf("hold_id=%d does not exist; the shard has lost committed entries", settlement.HoldID)
	}
	s.context.ExternalReference = s.holds.GetAnnotation(hold.Key).ExternalReference
	s.handlers.operations[hold.Value.Operation].Settle(hold, settlement)
	return nil
}

func (s *State) applySettingNotice(notice *message.Notice) error {
	s.context.SettingDecidedAt = hlc.Timestamp(notice.Arguments.Signed)
	err := s.applySetting(notice.Payload)
	if s.context.SettingDecidedAt = 0; err != nil {
		return err
	}
	supersededBy := s.findSupersedingVersion(notice.Payload)
	if supersededBy != 0 || !settings.IsTradingSwitch(notice.Payload) || !s.listings.DeferAcknowledgement(notice) {
		s.holds.AcknowledgeSetting(notice, supersededBy)
	}
	return nil
}

// findSupersedingVersion calls the module.Handlers.Superseding of an applied setting, if its kind has one.
func (s *State) findSupersedingVersion(setting []byte) hlc.Timestamp {
	if find := s.handlers.superseding[message.SettingKind(setting[0])]; find != nil && !s.context.Superseded.ConfirmsSupersededControls {
		return find(setting[1:])
	}
	return 0
}

func (s *State) applySetting(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	kind := message.SettingKind(decoder.ReadUint8())
	handler := s.handlers.settings[kind]
	if handler == nil {
		return fmt.Errorf("setting kind=%d is unknown to this binary", kind)
	}
	return handler(setting[1:])
}

// requireValidMessage panics on err, because skipping a message would lose its value.
func (s *State) requireValidMessage(incoming *message.Incoming, err error) {
	if err != nil {
		panic(fmt.Sprintf("economy: shard %s: message with kind=%d from shard %s: %v", s.context.Shard, incoming.Kind, incoming.Source, err))
	}
}
