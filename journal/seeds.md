# Seeds for the first copies
