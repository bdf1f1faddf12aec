package economy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// editedModule changes the handlers of another module.
type editedModule struct {
	module.Module
	edit func(module.Handlers)
}

func (e editedModule) ListHandlers() module.Handlers {
	handlers := e.Module.ListHandlers()
	e.edit(handlers)
	return handlers
}

func TestIncompleteHandlersAreDetectedAtStart(t *testing.T) {
	t.Parallel()
	for expected, edit := range map[string]func(module.Handlers){
		"operation=buy_drop needs": func(h module.Handlers) { delete(h.Operations, command.OperationBuyDrop) },
		"operation=create_drop needs": func(h module.Handlers) {
			h.Operations[command.OperationCreateDrop] = module.Operation{Reserve: h.Operations[command.OperationCreateDrop].Reserve}
		},
		"=buy has two handlers":        func(h module.Handlers) { h.Operations[command.OperationBuy] = h.Operations[command.OperationBuyDrop] },
		"message.Kind=6 has no":        func(h module.Handlers) { delete(h.Notices, message.KindDropHint) },
		"message.SettingKind=3 has no": func(h module.Handlers) { delete(h.Settings, message.SettingDrop) },
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("panic = %q, expected it to contain %q", actual, expected)
				}
			}()
			s := newState(0)
			modules := s.modules
			for index := range modules {
				if modules[index] == module.Module(s.drops) {
					modules[index] = editedModule{s.drops, edit}
				}
			}
			s.registerModules(modules...)
		})
	}
}

func TestRequestWithoutDecisionReachesNoOtherHandler(t *testing.T) {
	t.Parallel()
	for _, operation := range []command.Operation{0, command.OperationTransfer, command.OperationSetSwitch, 255} {
		if err := newState(0).applyRequest(&message.Request{Operation: operation}); err == nil {
			t.Errorf("a request with operation=%d was applied, expected an error", operation)
		}
	}
}
