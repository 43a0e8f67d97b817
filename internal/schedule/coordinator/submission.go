package coordinator

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
)

func (event PutRequested) applyTo(core *Core) {
	entry := proto.CloneOf(event.Entry)
	existing := core.catalog.FindVisible(entry.GetName())
	if existing == nil {
		if core.putEntry(entry); entry.IsActive() {
			core.activateRun(entry)
		}
	}
	core.sendReply(Reply{Request: event.Request, Run: cmp.Or(existing, entry)})
}

func (event SubmissionEnded) applyTo(core *Core) {
	if entry := core.catalog.Get(event.Run); entry != nil && entry.GetState() == pb.RunState_RUN_STATE_STAGING {
		core.dropRun(event.Run, func() {})
	}
}

func (event UpdateRequested) applyTo(core *Core) {
	entry, err := proto.CloneOf(core.catalog.Get(event.Run)), catalog.ErrNotFound
	if entry.IsVisible() {
		err = event.Edit(entry)
	}
	if err != nil {
		core.sendReply(Reply{Request: event.Request, Err: err})
		return
	}
	core.putEntry(entry)
	// No call uses a setting before it is saved.
	core.afterCommands(func() {
		if run := core.runs[event.Run]; run != nil {
			run.description = describeRun(entry)
			run.schedule.SetModel(entry.GetSpec().GetModel())
			run.schedule.SetReruns(entry.GetReruns())
		}
	})
	core.sendReply(Reply{Request: event.Request, Run: entry})
}
