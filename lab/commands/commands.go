// Package commands has the subcommands of tapseal that belong to the lab. A release leaves them out.
package commands

// Commands are the lab's subcommands.
type Commands struct {
	Demo  demoCmd  `cmd:"" group:"The lab" help:"Watch an honest operator pass, a cheating one get caught, and one that trains in secret get caught too."`
	Up    upCmd    `cmd:"" group:"The lab" help:"Run a whole cluster on this machine, or one host's nodes in a rehearsal."`
	Load  loadCmd  `cmd:"" group:"The lab" help:"Send the reference load, check every answer, and report latency."`
	Drill drillCmd `cmd:"" group:"The lab" help:"Run each cheat against a cluster, and compare how often it is caught with the odds."`
	Bench benchCmd `cmd:"" group:"The lab" help:"Measure the audit's cost against a bare server."`

	DrillCores  coresDrillCmd  `cmd:"" group:"The lab" help:"Try the compute claim on real cores, which an engine, idle work and a training job share."`
	Train       trainCmd       `cmd:"" hidden:"" help:"The training job of drill-cores."`
	BenchEngine engineBenchCmd `cmd:"" group:"The lab" help:"Measure the same for llama-server or vLLM: used directly, and behind a cluster."`
	BenchFleet  fleetBenchCmd  `cmd:"" group:"The lab" help:"Measure the same for conversations on several servers."`
	ServeModel  serveModelCmd  `cmd:"" group:"The lab" help:"Serve the stand-in model as vLLM does, for --engine."`
	Rehearse    rehearseCmd    `cmd:"" group:"The lab" help:"Make the accord, every party's keys and the genesis at once, for a trial on several hosts."`
	Node        nodeCmd        `cmd:"" group:"The lab" help:"Run one node, with the stand-in model and the cheats. Deployments use tapseald and tapseal-tap."`
}
