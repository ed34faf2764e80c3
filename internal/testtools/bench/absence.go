package bench

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
	"github.com/pinchain/pinchain/internal/testtools/bench/template"
)

// absenceTemplateSuffix cannot occur in Options.TemplateName.
const absenceTemplateSuffix = "+before-absence"

// needsAbsenceTemplate reports whether a validator of this host returns with its disk from before the absence.
func (h *host) needsAbsenceTemplate() bool {
	return slices.ContainsFunc(h.schedule.ListAbsentValidators(), func(index int) bool {
		return h.HostedValidators == nil || slices.Contains(h.HostedValidators, index)
	})
}

func (h *host) openTemplate(ctx context.Context) (err error) {
	config := template.Config{
		Dataset: h.dataset, DatasetComplete: h.datasetComplete, Name: h.TemplateName, Node: h.Node, SimulatorExecutable: h.SimulatorExecutable, Logger: h.Logger,
		NodeOverrides: h.scenario.Node,
	}
	if h.needsAbsenceTemplate() {
		earlier := config
		earlier.Name, earlier.IsBeforeAbsence = h.TemplateName+absenceTemplateSuffix, true
		if h.absenceTemplate, err = template.Open(ctx, earlier); err != nil {
			return err
		}
	}
	config.Base = h.absenceTemplate
	h.template, err = template.Open(ctx, config)
	return err
}

// copyTemplates fills the directories of validator, and those to which it returns after the absence.
func (h *host) copyTemplates(validator *supervisor.Validator) error {
	if err := h.copyTemplate(h.template, validator.Config); err != nil || !slices.Contains(h.schedule.ListAbsentValidators(), validator.Index) {
		return err
	}
	earlier := validator.Config
	earlier.DataDirectory += fault.AbsenceSuffix
	earlier.DerivedDirectory += fault.AbsenceSuffix
	if err := os.RemoveAll(earlier.DataDirectory); err != nil { // --durable-dir outlasts a run.
		return err
	}
	return h.copyTemplate(h.absenceTemplate, earlier)
}

func (h *host) copyTemplate(source *template.Template, config node.Config) error {
	if err := source.CopyTo(config); err != nil || h.MemoryMiB == 0 {
		return err
	}
	return errors.Join(evictFiles(config.DataDirectory), evictFiles(config.DerivedDirectory))
}

func (h *host) removeTemplates() error {
	if h.absenceTemplate == nil {
		return h.template.Remove()
	}
	return errors.Join(h.template.Remove(), h.absenceTemplate.Remove())
}
