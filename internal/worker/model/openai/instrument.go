package openai

import (
	"slices"
	"text/template/parse"
)

// argumentFilters name the function through which the arguments of a predefined one pass. The predefined
// functions cannot be wrapped: package template does not export them, and evaluates those of "and" lazily.
var argumentFilters = map[string]string{
	"and": "checkCondition", "not": "checkCondition", "index": "convertKey", "len": "convertKey",
	"slice": "checkSliced",
}

// instrumentList rewrites each {{X}} under list as {{X | printValue "X"}} and each {{if X}} as
// {{if X | checkCondition "X"}}, and begins each block with an empty write. Package template has
// no other hook for the values that it prints or tests, or for ending a long loop.
func instrumentList(list *parse.ListNode) {
	if list == nil {
		return
	}
	list.Nodes = slices.Insert(list.Nodes, 0, parse.Node(&parse.TextNode{NodeType: parse.NodeText, Pos: list.Pos}))
	for _, node := range list.Nodes {
		switch node := node.(type) {
		case *parse.ActionNode:
			source := node.String()
			instrumentPipeline(node.Pipe)
			if len(node.Pipe.Decl) == 0 {
				node.Pipe.Cmds = append(node.Pipe.Cmds, newFilter("printValue", source, node.Pos))
			}
		case *parse.TemplateNode:
			instrumentPipeline(node.Pipe)
		case *parse.IfNode:
			instrumentBranch(&node.BranchNode, node.ElseList != nil || !printsValue(node.List, node.Pipe.String()))
		case *parse.RangeNode:
			instrumentBranch(&node.BranchNode, false)
		case *parse.WithNode:
			instrumentBranch(&node.BranchNode, !printsValue(node.List, "."))
		}
	}
}

// printsValue reports whether a block prints the value with this source. If that is the
// block's own condition, the template only asks whether there is a value, and the model sees it.
func printsValue(block *parse.ListNode, source string) bool {
	return slices.ContainsFunc(block.Nodes, func(node parse.Node) bool {
		action, isAction := node.(*parse.ActionNode)
		return isAction && len(action.Pipe.Decl) == 0 && slices.ContainsFunc(action.Pipe.Cmds[0].Args,
			func(argument parse.Node) bool { return argument.String() == source })
	})
}

func instrumentBranch(branch *parse.BranchNode, isCondition bool) {
	source := branch.Pipe.String()
	instrumentPipeline(branch.Pipe)
	if isCondition {
		branch.Pipe.Cmds = append(branch.Pipe.Cmds, newFilter("checkCondition", source, branch.Pos))
	}
	instrumentList(branch.List)
	instrumentList(branch.ElseList)
}

// instrumentPipeline applies argumentFilters to pipeline, which may be nil, and to those nested in it.
func instrumentPipeline(pipeline *parse.PipeNode) {
	if pipeline == nil {
		return
	}
	var commands []*parse.CommandNode
	for _, command := range pipeline.Cmds {
		filter, source := argumentFilters[command.Args[0].String()], command.String()
		for index, argument := range command.Args {
			switch argument := argument.(type) {
			case *parse.PipeNode:
				instrumentPipeline(argument)
			case *parse.ChainNode:
				operand, _ := argument.Node.(*parse.PipeNode)
				instrumentPipeline(operand)
			}
			if filter != "" && index > 0 && argument.Type() != parse.NodeNil {
				call := newFilter(filter, source, command.Pos)
				call.Args = append(call.Args, argument)
				command.Args[index] = &parse.PipeNode{
					NodeType: parse.NodePipe, Pos: command.Pos, Cmds: []*parse.CommandNode{call},
				}
			}
		}
		if filter != "" && len(commands) > 0 { // the previous command provides the last argument
			commands = append(commands, newFilter(filter, source, command.Pos))
		}
		commands = append(commands, command)
	}
	pipeline.Cmds = commands
}

// newFilter returns a call of one of templateFunctions, whose first argument is the source that errors quote.
func newFilter(name, source string, position parse.Pos) *parse.CommandNode {
	return &parse.CommandNode{NodeType: parse.NodeCommand, Pos: position, Args: []parse.Node{
		parse.NewIdentifier(name).SetPos(position),
		&parse.StringNode{NodeType: parse.NodeString, Pos: position, Quoted: source, Text: source},
	}}
}
