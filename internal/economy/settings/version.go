package settings

// supersededState has the fields of Registers that only the rules of earlier versions use.
type supersededState struct{ tradingHistoryHooks }
