// Package sample has one tested rule, one untested boundary and one function that no test calls.
package sample

func isAffordable(price, balance int) bool { return price <= balance }

func addFee(price, fee int) int { return price + fee }

func subtractFee(price, fee int) int { return price - fee }
