package wire

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
)

// This file encodes the parts of the terms that may be left out. A key that is left out adds nothing to the encoding,
// so a new key changes no accord's identity. Taps and clients pass over the keys of a later level than their own.

// optionalKeys returns those keys, by their names in accord.toml.
func (p *Policy) optionalKeys() map[string]*int64 {
	keys := map[string]*int64{
		"budget_window":   (*int64)(&p.BudgetWindow.Duration),
		"crash_budget":    &p.CrashBudget,
		"engine_percent":  &p.Compute.EnginePercent,
		"follow_ups":      &p.FollowUps,
		"give_up":         (*int64)(&p.GiveUp.Duration),
		"headroom":        &p.Headroom,
		"hold":            &p.Hold,
		"idle_bands":      &p.Compute.Idle.Bands,
		"keep_failed":     (*int64)(&p.KeepFailed.Duration),
		"patience":        (*int64)(&p.Patience.Duration),
		"quiet_percent":   &p.Compute.QuietPercent,
		"request_width":   &p.Compute.RequestWidth,
		"serving_percent": &p.Compute.ServingPercent,
		"volume_samples":  &p.VolumeSamples,
	}
	for format, rate := range p.Compute.Rates.ByFormat() {
		keys["rate_"+format] = rate
	}
	p.Fields.addKeys(keys)
	return keys
}

// maxUnknownKeys is how many optional keys all later levels may add, before the tap level must rise.
const maxUnknownKeys = 256

func (t *Terms) codeOptional(c *canon.Coder) {
	const hasSchedule, hasKeys = 1, 2
	p := &t.Policy
	keys := p.optionalKeys()
	raised, tapRaised := int64(t.Level-1), int64(t.TapLevel-1) // So level 1 adds nothing to the encoding.
	keys["level_raised"], keys["tap_level_raised"] = &raised, &tapRaised
	for name, value := range t.unknown {
		keys[name] = &value
	}
	unknown := map[string]int64{}
	set := func() (names []string) {
		for name, value := range keys {
			if *value > 0 {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		return names
	}
	names := set()
	parts := hasKeys * uint8(min(len(names), 1))
	if p.Schedule.On() {
		parts |= hasSchedule
	}
	canon.Enum(c, &parts, hasSchedule|hasKeys)
	if parts&hasSchedule != 0 {
		p.Schedule.code(c)
	}
	if parts&hasKeys != 0 {
		canon.ListUpTo(c, uint32(len(keys)+maxFieldRules+maxUnknownKeys), &names, func(name *string, c *canon.Coder) {
			c.Name(name)
			if c.Reading() && p.Fields.readKey(*name) {
				keys[*name] = new(int64)
			}
			value := cmp.Or(keys[*name], new(int64))
			canon.I64(c, value)
			c.Require(!strings.HasPrefix(*name, fieldKey) || keys[*name] != nil && *value == 1, "a field's key is malformed")
			if keys[*name] == nil {
				keys[*name], unknown[*name] = value, *value
			}
		})
		c.Require(len(names) > 0 && slices.Equal(names, set()), "a policy's keys are empty or out of order")
	}
	if !c.Reading() {
		return
	}
	t.Level, t.TapLevel = build.Level(max(raised, 0)+1), build.Level(max(tapRaised, 0)+1)
	c.Require(min(t.Level, t.TapLevel) > 0, "a level is too high")
	*t = t.withLevels()
	if t.Level > build.Newest {
		t.unknown = unknown
	}
	c.Require(len(unknown) == 0 || t.areLater(), "a policy's keys are unknown")
}

// areLater reports whether the terms were decoded, and are of a later level than this build's. Only taps and clients work
// under such terms. They leave the audit's rules to the nodes that speak that level, which may have widened them.
func (t *Terms) areLater() bool { return t.unknown != nil }
