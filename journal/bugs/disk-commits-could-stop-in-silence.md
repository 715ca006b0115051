# Disk commits could have stopped in silence

- **Who found it.** A review.
- **How it showed.** It never has. No trigger is known.
- **Cause.** A refusal after a commit had taken its turn would have left every later turn waiting. And answers were paired with commits by their order alone.
- **Fix.** Both are checked, and stop the node, so that another takes over.
- **Cost.** One comparison for each disk commit.
- **Test.** None of its own, since nothing can trigger either. Every test of disk commits runs the second check.
